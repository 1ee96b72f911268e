import java.sql.*;

// Metadata prints what JDBC can learn of a schema.
public class Metadata {
    public static void main(String[] args) throws SQLException {
        try (Connection c = DriverManager.getConnection(args[0])) {
            c.createStatement().execute("""
                CREATE TABLE jdbc_trips (card bigint, leg int, at timestamptz NOT NULL, fare numeric(8, 2), note varchar(20) UNIQUE, PRIMARY KEY (leg, card));
                CREATE INDEX jdbc_recent ON jdbc_trips (card, at DESC, abs(leg));
                CREATE TABLE jdbc_keyless (n int)""");
            DatabaseMetaData m = c.getMetaData();
            System.out.println("analyze is a keyword: " + m.getSQLKeywords().contains("analyze"));
            show(m.getTables(null, "public", "jdbc%", new String[] {"TABLE"}), "TABLE_NAME", "TABLE_TYPE");
            for (String table : new String[] {"jdbc_trips", "jdbc_keyless"}) {
                show(m.getColumns(null, "public", table, "%"), "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "IS_NULLABLE");
                show(m.getPrimaryKeys(null, "public", table), "TABLE_NAME", "COLUMN_NAME", "KEY_SEQ", "PK_NAME");
                show(m.getIndexInfo(null, "public", table, false, true), "INDEX_NAME", "NON_UNIQUE", "TYPE", "ORDINAL_POSITION", "COLUMN_NAME", "ASC_OR_DESC");
                show(m.getBestRowIdentifier(null, "public", table, 0, false), "COLUMN_NAME", "TYPE_NAME");
                show(m.getImportedKeys(null, "public", table), "FK_NAME");
                show(m.getExportedKeys(null, "public", table), "FK_NAME");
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
