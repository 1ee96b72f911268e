"""asyncpg's quick start. The argument is the URL of an empty database."""
import asyncio
import sys

import asyncpg


async def main():
    async with asyncpg.create_pool(sys.argv[1], min_size=1) as pool:
        await pool.execute("CREATE TYPE kind AS ENUM ('rider', 'driver'); CREATE TABLE users (id serial PRIMARY KEY, kinds kind[], flags bit(3))")
        async with pool.acquire() as db, db.transaction():
            await db.executemany("INSERT INTO users (kinds, flags) VALUES ($1, $2)", [(["rider"], asyncpg.BitString("101")), ([], None)])
            await db.copy_records_to_table("users", records=[(7, ["driver"], None)])
            async for row in db.cursor("SELECT * FROM users ORDER BY id"):
                print(row)


asyncio.run(main())
