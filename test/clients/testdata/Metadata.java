import java.sql.*;

// Metadata prints what JDBC can learn of a schema.
public class Metadata {
    public static void main(String[] args) throws SQLException {
        try (Connection c = DriverManager.getConnection(args[0])) {
            c.createStatement().execute("""
                CREATE TABLE jdbc_trips (card bigint, leg int, at timestamptz NOT NULL, fare numeric(8, 2), note varchar(20) UNIQUE, PRIMARY KEY (leg, card));
                CREATE INDEX jdbc_recent ON jdbc_trips (card, at DESC, abs(leg));
                CREATE TYPE jdbc_kind AS ENUM ('bus', 'tram');
                CREATE TABLE jdbc_keyless (n serial, kind jdbc_kind, note varchar(20) REFERENCES jdbc_trips (note) ON DELETE CASCADE);
                COMMENT ON COLUMN jdbc_keyless.n IS 'counts';
                CREATE VIEW jdbc_notes AS SELECT note FROM jdbc_trips;
                CREATE FUNCTION jdbc_twice(n int) RETURNS int RETURN 2 * n""");
            DatabaseMetaData m = c.getMetaData();
            show(m.getTables(null, "public", "jdbc%", new String[] {"TABLE", "VIEW", "SEQUENCE"}), "TABLE_NAME", "TABLE_TYPE");
            show(m.getSchemas(), "TABLE_SCHEM");
            show(m.getFunctions(null, "public", "%"), "FUNCTION_NAME", "FUNCTION_TYPE");
            show(m.getFunctionColumns(null, "public", "%", "%"), "COLUMN_NAME", "TYPE_NAME");
            show(m.getTablePrivileges(null, "public", "jdbc_trips"), "GRANTEE", "PRIVILEGE");
            show(m.getUDTs(null, "public", "%", null), "TYPE_NAME");
            System.out.println(m.getTypeInfo().next() + " " + m.getMaxTableNameLength() + " " + m.getMaxColumnsInIndex() + " " + m.getSQLKeywords().contains("analyze"));
            try (ResultSet rows = c.createStatement().executeQuery("SELECT n, kind AS k FROM jdbc_keyless")) {
                ResultSetMetaData r = rows.getMetaData();
                System.out.println(r.getTableName(1) + " " + r.isAutoIncrement(1) + " " + r.isNullable(2) + " " + r.getColumnTypeName(2));
            }
            for (String table : new String[] {"jdbc_trips", "jdbc_keyless"}) {
                show(m.getColumns(null, "public", table, "%"), "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE", "IS_AUTOINCREMENT", "REMARKS");
                show(m.getPrimaryKeys(null, "public", table), "TABLE_NAME", "COLUMN_NAME", "KEY_SEQ", "PK_NAME");
                show(m.getIndexInfo(null, "public", table, false, true), "INDEX_NAME", "NON_UNIQUE", "TYPE", "ORDINAL_POSITION", "COLUMN_NAME", "ASC_OR_DESC");
                show(m.getBestRowIdentifier(null, "public", table, 0, false), "COLUMN_NAME", "TYPE_NAME");
                show(m.getImportedKeys(null, "public", table), "FK_NAME", "PKCOLUMN_NAME", "DELETE_RULE");
                show(m.getExportedKeys(null, "public", table), "FK_NAME", "PKCOLUMN_NAME", "DELETE_RULE");
            }
        }
    }

    static void show(ResultSet rows, String... columns) throws SQLException {
        System.out.println(String.join("|", columns));
        while (rows.next()) {
            for (String column : columns) {
                System.out.print(" " + rows.getString(column));
            }
            System.out.println();
        }
    }
}
