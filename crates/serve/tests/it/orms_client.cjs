// Drizzle and Prisma migrate a schema and write through it. Usage: node orms_client.cjs CHECK URL
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const fs = require("node:fs");
const path = require("node:path");

const [check, url] = process.argv.slice(2);
const load = require("node:module").createRequire(path.join(process.env.ORMS, "package.json"));

async function drizzle(folder) {
    const { eq, sql } = load("drizzle-orm");
    const pg = load("drizzle-orm/pg-core");
    const kit = load("drizzle-kit/api");
    const pool = new (load("pg").Pool)({ connectionString: url });
    let db;
    const entries = [];
    let snapshot = kit.generateDrizzleJson({});
    async function migrate(columns) {
        const table = pg.pgTable("alerts", columns, (it) => [pg.index("by_truck").on(it.truck)]);
        const next = kit.generateDrizzleJson({ table }, snapshot.id);
        const tag = `000${entries.length}`;
        fs.writeFileSync(path.join(folder, `${tag}.sql`), (await kit.generateMigration(snapshot, next)).join("--> statement-breakpoint\n"));
        entries.push({ idx: entries.length, when: 1 + entries.length, tag, breakpoints: true });
        fs.mkdirSync(path.join(folder, "meta"), { recursive: true });
        fs.writeFileSync(path.join(folder, "meta/_journal.json"), JSON.stringify({ entries }));
        // Each one remembers the columns of the tables that it has seen.
        db = load("drizzle-orm/node-postgres").drizzle(pool);
        await load("drizzle-orm/node-postgres/migrator").migrate(db, { migrationsFolder: folder });
        snapshot = next;
        return table;
    }
    const common = () => ({ id: pg.serial().primaryKey(), ticket: pg.integer().generatedAlwaysAsIdentity({ startWith: 1000 }) });

    let alerts = await migrate({ ...common(), truck: pg.integer().notNull() });
    const made = await db.insert(alerts).values([{ truck: 9 }, { truck: 8 }]).returning();
    assert.deepEqual(made, [{ id: 1, ticket: 1000, truck: 9 }, { id: 2, ticket: 1001, truck: 8 }]);
    await db.transaction(async (tx) => {
        const [row] = await tx.select().from(alerts).where(eq(alerts.id, 1)).for("update");
        await tx.update(alerts).set({ truck: row.truck + 1 }).where(eq(alerts.id, 1));
    });
    alerts = await migrate({ ...common(), truck: pg.bigint({ mode: "number" }).notNull(), urgent: pg.boolean().notNull().default(false) });
    const upsert = db.insert(alerts).values({ id: 1, truck: 5e9 }).onConflictDoUpdate({ target: alerts.id, set: { truck: sql`excluded.truck` } });
    assert.deepEqual(await upsert.returning(), [{ id: 1, ticket: 1000, truck: 5e9, urgent: false }]);
    assert.deepEqual(await db.delete(alerts).where(eq(alerts.truck, 8)).returning({ id: alerts.id }), [{ id: 2 }]);
    await pool.end();
}

async function prisma(folder) {
    fs.writeFileSync(path.join(folder, "schema.prisma"), `
        generator client {
            provider = "prisma-client-js"
            output = "./client"
        }
        datasource db {
            provider = "postgresql"
        }
        model Ack {
            id Int @id @default(autoincrement())
            who String
            cents BigInt
            urgent Boolean @default(false)
            at DateTime @default(now())
        }`);
    // Generating a client needs no schema engine, but would download one unless it is named.
    const env = { ...process.env, PRISMA_SCHEMA_ENGINE_BINARY: "/bin/false", CHECKPOINT_DISABLE: "1" };
    execFileSync(path.join(process.env.ORMS, "node_modules/.bin/prisma"), ["generate", "--schema", "schema.prisma"], { cwd: folder, env });
    const adapter = new (load("@prisma/adapter-pg").PrismaPg)({ connectionString: url });
    const db = new (require(path.join(folder, "client")).PrismaClient)({ adapter });
    // These are spelled as `prisma migrate` spells them.
    for (const statement of [
        `CREATE TABLE "Ack" ("id" SERIAL NOT NULL, "who" TEXT, "cents" INTEGER NOT NULL, CONSTRAINT "Ack_pkey" PRIMARY KEY ("id"))`,
        `INSERT INTO "Ack" (who, cents) VALUES ('ann', 1)`,
        `ALTER TABLE "Ack" ADD COLUMN "at" TIMESTAMP(3) NOT NULL DEFAULT CURRENT_TIMESTAMP, ADD COLUMN "urgent" BOOLEAN NOT NULL DEFAULT false,
            ALTER COLUMN "who" SET NOT NULL, ALTER COLUMN "cents" SET DATA TYPE BIGINT`,
    ]) {
        await db.$executeRawUnsafe(statement);
    }
    assert.equal((await db.ack.create({ data: { who: "bob", cents: 5_000_000_000n } })).id, 2);
    const many = await db.ack.createManyAndReturn({ data: [{ who: "cy", cents: 3 }, { who: "di", cents: 4 }], skipDuplicates: true });
    assert.deepEqual(many.map((it) => [it.id, it.who]), [[3, "cy"], [4, "di"]]);
    assert.equal((await db.ack.update({ where: { id: 1 }, data: { cents: { increment: 9 } } })).cents, 10n);
    assert.equal((await db.ack.upsert({ where: { id: 3 }, create: { id: 3, who: "", cents: 0 }, update: { urgent: true } })).who, "cy");
    await assert.rejects(db.ack.create({ data: { id: 1, who: "", cents: 0 } }), { code: "P2002" });
    await db.$transaction(async (tx) => assert.equal((await tx.ack.delete({ where: { id: 4 } })).who, "di"), { timeout: 60_000 });
    const page = await db.ack.findMany({ cursor: { id: 1 }, skip: 1, take: 5, orderBy: { id: "asc" } });
    assert.deepEqual(page.map((it) => [it.id, it.urgent]), [[2, false], [3, true]]);
    await db.$disconnect();
}

const folder = fs.mkdtempSync(path.join(process.env.ORMS, "check-"));
({ drizzle, prisma })[check](folder).finally(() => fs.rmSync(folder, { recursive: true }));
