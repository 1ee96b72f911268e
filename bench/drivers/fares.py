"""Pays fares until it is ended: fares.py WAY URL CONNECTIONS STATEMENT."""
import asyncio
import random
import re
import sys

way, url, connections, statement = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4]
returns_row = statement.startswith('SELECT')


def arguments():
    return random.randint(100001, 120000), random.randint(100, 400)


async def with_asyncpg(pool):
    import asyncpg
    client = pool or await asyncpg.connect(url)
    while True:
        await (client.fetchrow if returns_row else client.execute)(statement, *arguments())


async def with_psycopg():
    import psycopg
    conn = await psycopg.AsyncConnection.connect(url, autocommit=way == 'psycopg')
    text = re.sub(r'\$(\d)', r'%(p\1)s', statement)
    while True:
        try:
            await conn.execute(text, dict(zip(('p1', 'p2'), arguments())))
            await conn.commit()
        except psycopg.errors.SerializationFailure:
            await conn.rollback()


async def main():
    pool = None
    if way == 'asyncpg-pool':
        import asyncpg
        pool = await asyncpg.create_pool(url, min_size=connections, max_size=connections)
    await asyncio.gather(*[with_asyncpg(pool) if way.startswith('asyncpg') else with_psycopg() for _ in range(connections)])


asyncio.run(main())
