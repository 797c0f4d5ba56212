"""Sends some votes, and prints the tally until it has them all."""

import os

import freshet

client = freshet.Client(os.getenv("FRESHET_GATEWAY", "127.0.0.1:7878").split(","), os.getenv("FRESHET_TOKEN"))
client.sql("""
    CREATE TABLE IF NOT EXISTS votes (fruit TEXT);
    CREATE MATERIALIZED VIEW IF NOT EXISTS tally AS SELECT fruit, count(*) AS votes FROM votes GROUP BY fruit
""")

producer, tally = client.producer(), client.live(["tally"])
for fruit in ["fig", "plum", "fig"]:
    ack = producer.send("votes", [{"fruit": fruit}])
    live = next(live for live in tally if live.epoch >= ack["epoch"])
    print(f"epoch {live.epoch}: {live.rows('tally')}")
