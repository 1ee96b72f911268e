"""Tops up a card and charges a fare, each exactly once. Usage: fare.py REQUEST CARD URL..."""

import sys
import time
import uuid

import psycopg

GATE, CLEARING_ACCOUNT, AMOUNT = 1, 3001, 500
request, card, urls = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
conn = None


def retry(work):
    """Repeats work until it succeeds. Its argument says that the last try may have committed."""
    global conn
    in_doubt = False
    for attempt in range(20):
        try:
            # Without autocommit the driver sends BEGIN first, and every transaction is interactive.
            conn = conn or psycopg.connect(urls[attempt % len(urls)], autocommit=True)
            return work(in_doubt)
        except psycopg.OperationalError as error:
            if error.sqlstate == "40001":
                # A conflict. Try again at once, on this connection, which keeps its place in line.
                in_doubt = False
                continue
            if error.sqlstate in ("40003", None) or error.sqlstate.startswith("08"):  # None is a broken connection, and 08 a pooler's.
                in_doubt = True
            elif error.sqlstate not in ("53000", "57P01", "57P03"):  # These committed nothing.
                raise
            if conn:
                conn.close()
            conn = None
            time.sleep(0.1 * 2 ** min(attempt, 4))
    raise RuntimeError("no node could finish the request")


def top_up():
    """An interactive transaction. Each try has a name, by which any node can tell its fate."""
    name = balance = None

    def attempt(in_doubt):
        nonlocal name, balance
        if in_doubt and name and conn.execute("SELECT committed FROM tidewater.outcome(%s)", [name]).fetchone()[0]:
            return balance
        name = str(uuid.uuid4())
        with conn.transaction():
            conn.execute(f"SET LOCAL tidewater.next_name = '{name}'")  # After BEGIN, so that no pooler can part the two.
            balance = conn.execute("SELECT balance FROM cards WHERE id = %s", [card]).fetchone()[0] + AMOUNT
            conn.execute("UPDATE cards SET balance = %s WHERE id = %s", [balance, card])
            conn.execute("UPDATE accounts SET balance = balance - %s WHERE id = %s", [AMOUNT, CLEARING_ACCOUNT])
            conn.execute(
                "INSERT INTO entries VALUES (%s, %s, 'top_up', %s, %s, %s)",
                [card, request, AMOUNT, CLEARING_ACCOUNT, balance],
            )
        return balance

    return retry(attempt)


def tap():
    """A one-message transaction, which never gets 40001.

    The function recognises a request that it has seen before, so after a doubt it is simply called again.
    """
    return retry(lambda _: conn.execute("SELECT tap(%s, %s, %s)", [request + 1, card, GATE]).fetchone()[0])


print("after the top-up:", top_up())
print("after the fare:", tap())
