/** Sends some votes, and prints the tally until it has them all. */

import { Client } from "./freshet.js";

const client = new Client(process.env.FRESHET_GATEWAY?.split(","), { token: process.env.FRESHET_TOKEN });
await client.sql(`
  CREATE TABLE IF NOT EXISTS votes (fruit TEXT);
  CREATE MATERIALIZED VIEW IF NOT EXISTS tally AS SELECT fruit, count(*) AS votes FROM votes GROUP BY fruit
`);

const producer = client.producer();
let lastEpoch = Infinity;
const acks = ["fig", "plum", "fig"].map((fruit) => producer.send("votes", [{ fruit }]));
Promise.all(acks).then((acks) => (lastEpoch = acks.at(-1)!.epoch));

for await (const live of client.live(["tally"])) {
  console.log(`epoch ${live.epoch}:`, live.rows("tally"));
  if (live.epoch >= lastEpoch) break;
}
