-- True if no update was lost, whichever scripts have run.
SELECT (SELECT sum(balance) FROM branches) = (SELECT coalesce(sum(delta), 0) FROM history)
   AND (SELECT sum(balance) FROM branches) = (SELECT sum(balance) FROM tellers)
   AND (SELECT sum(balance) FROM branches) = (SELECT sum(balance) FROM customers)
   AND (SELECT sum(last_order) FROM shops) = (SELECT count(*) FROM orders)
   AND (SELECT sum(last_order) FROM shops) * 3 = (SELECT count(*) FROM order_lines)
   AND (SELECT sum(amount) FROM pools) = 0
   AND (SELECT sum(likes) FROM posts) = (SELECT count(*) FROM likes)
   AND (SELECT count(DISTINCT name) FROM tags) = (SELECT count(*) FROM tags)
   AND (SELECT coalesce(sum(top), 0) FROM (SELECT max(amount) AS top FROM bids GROUP BY lot) tops) = (SELECT count(*) FROM bids)
   AND (SELECT coalesce(max(id), 0) FROM tickets) = (SELECT count(*) FROM tickets)
   AND (SELECT count(*) FROM jobs) + (SELECT count(*) FROM done) = 400000
   AND (SELECT sum(used) FROM batches) = (SELECT count(holder) FROM vouchers)
   AND (SELECT sum(score) FROM teams) = (SELECT count(*) FROM goals);
