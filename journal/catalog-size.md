# What does a schema change cost in a large catalog?

## The problem

A migration of 200 empty tables and 1,400 indexes, one statement each, took a node to 3.5 GiB. Each change copied the whole catalog, encoded it three times and
hashed it, and wrote 350 KB of JSON. Every cached statement then kept its version alive.

## Options

One run each, on a lab of three nodes 2 ms apart, on four busy cores and a busy disk. There, 1,600 inserts of one row took 8.1 and 8.6 s, which is the floor.

| | seconds | most memory |
| --- | --- | --- |
| before | 48, 43 | 3,549 MiB |
| one compressed row, with a line for each object. Versions share the objects whose lines they have in common | 20, 18 | 649 MiB |
| and they share their digests, which are sums, so that a change adds and takes away its own parts | 18 | 556 MiB |

Most of the memory that is left is garbage, of which a node lets 384 MiB gather.

- **A row for each object** is the only way to make a change cost the same in any catalog, and to let overlapping migrations both commit. But changes take their ids from one
  counter, and each check across objects would have to become a read. Not built.
- **Keeping the copy that one change has edited for the next** saves a quarter of a change's time. But what was compiled during the first change may point into that copy, and outlive the statement. Not built.

## What is left

A change edits a copy of the catalog through plain pointers, so nothing says which objects it has touched. It still copies them all, compares them all, checks them all for flaws,
and compresses their lines. So a migration takes time by the square of its size. Copying and comparing treat the fields that hold no pointers as bytes.

At ten times the size, with other tests on the same cores, about 6,200 of the 16,000 statements had run after 273 s. Each then took about 55 ms, and the node had 1.6 GiB.
Half of its live heap was the maps of tables of old versions, which the cache of statements keeps alive.

## What we guessed wrong

That the stored rows were all of the memory. After they were compressed, half of the live heap was the digests of old versions, which the cache of statements kept.
