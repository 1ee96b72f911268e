// Pays fares until it is ended: fares.cjs WAY URL CONNECTIONS STATEMENT.
const pg = require('pg')
const [way, connectionString, connections, text] = process.argv.slice(2)
const pool = new pg.Pool({ connectionString, max: Number(connections) })
const between = (least, most) => least + Math.floor(Math.random() * (most - least + 1))

async function pay() {
  for (;;) await pool.query(text, [between(100001, 120000), between(100, 400)])
}
for (let i = 0; i < connections; i++) pay()
