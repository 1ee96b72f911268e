# Statements that changed a few dozen hot rows waited for seconds, and so did everybody else

- **Kind:** hang
- **State:** mended
- **Test:** `TestCallGivesWhatARerunDoes` in `internal/sql/session`
- **Found by:** an outside review of 099e3b7

**How it showed.** Among small writes, 2% changed 20 to 200 of the busiest `jsonb` rows, and 2% drained an outbox. At 6,000 a second those waited for 3 to 20 s.

**Cause.** A row's edit was counted at ten times its cost, and its two index entries counted as rows. So a batch was too large to be run again, and reserved the busiest rows for a round trip between sites.
The outbox then fell behind. Each page of its head became a cached range of its own, through which every later drain passed, so that none fell idle. After sixteen, each drain fetched from all buckets.

**Fix.** Better estimates, higher limits, and a cached range that grows at its end (`TestQueueThatIsFarBehindStaysOneCachedRange`). [The journal](../ordinary-applications.md) has the rest.
