# What gets worse with time

## The filter of absent keys

Each fare must learn that its entry is new. The adjudicator's Bloom filter took 16 bits a key, and an eighth of the table's memory. On 32 GiB that lasted for about 22 minutes of peak.

| option | |
| --- | --- |
| fewer bits, or more memory | puts it off. Seven billion keys take 9 GB at ten bits, and no filter of random keys can do much better |
| the highest key of each card | costs memory for each card, and fails when senders have counters of their own. Not built |
| the highest value of the last column | fails with two senders, and for requests that overtake each other. Not built |
| **Bloom filters for the newest keys, and zone maps for the rest** | chosen |

Each large layer has an outline of its keys: a zone map of their columns, and one of those after the first. When memory runs out the oldest layer is retired, and its outline joins those of earlier ones.
A zone is all the keys with one prefix, and has the bounds of their next eight bytes. So a look-up is one probe of a small hash table, and a full map makes room by shortening its prefixes.
