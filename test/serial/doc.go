// Package serial holds one test, which needs PostgreSQL and so is run by .ci/postgres. It sends contended traffic to a lab,
// and then the same transactions to PostgreSQL, one by one in the order of their timestamps. Every answer must be the same,
// and at the end every row.
package serial
