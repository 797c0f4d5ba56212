// Sends one row for each line of its input, and prints what became of it. See producers.rs.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";

const [library, gateway, table, name] = process.argv.slice(2);
const { Client, FreshetError } = await import(library);
const producer = new Client([gateway]).producer(name);
for await (const line of createInterface({ input: process.stdin })) {
  try {
    assert.equal((await producer.send(table, [{ id: Number(line) }])).rows, 1);
    console.log("acknowledged");
  } catch (error) {
    if (!(error instanceof FreshetError)) throw error;
    console.log(error.code === "in_doubt" ? "in_doubt" : "refused");
  }
}
