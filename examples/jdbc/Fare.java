import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;

/** Tops up a card and charges a fare, each exactly once. Usage: REQUEST CARD JDBC-URL... */
public class Fare {
    static final int GATE = 1, CLEARING_ACCOUNT = 3001, AMOUNT = 500;

    static List<String> urls;
    static Connection conn;
    static String name;
    static long balance;

    interface Work {
        /** inDoubt says that the last try may have committed. */
        long run(boolean inDoubt) throws SQLException;
    }

    /** Repeats work until it succeeds. */
    static long retry(Work work) throws Exception {
        boolean inDoubt = false;
        for (int attempt = 0; attempt < 20; attempt++) {
            try {
                if (conn == null) conn = DriverManager.getConnection(urls.get(attempt % urls.size()));
                return work.run(inDoubt);
            } catch (SQLException error) {
                String code = String.valueOf(error.getSQLState());
                if (code.equals("40001")) {
                    // A conflict. Try again at once, on this connection, which keeps its place in line.
                    if (!conn.getAutoCommit()) conn.rollback();
                    conn.setAutoCommit(true);
                    inDoubt = false;
                    continue;
                }
                if (code.equals("40003") || code.startsWith("08")) inDoubt = true; // 08 is a broken connection, also a pooler's.
                else if (!List.of("53000", "57P01", "57P03").contains(code)) throw error; // These committed nothing.
                if (conn != null) conn.close();
                conn = null;
                Thread.sleep(100L << Math.min(attempt, 4));
            }
        }
        throw new SQLException("no node could finish the request");
    }

    /** Runs a statement, and returns its first value, if it has one. */
    static Object run(String sql, Object... params) throws SQLException {
        try (PreparedStatement statement = conn.prepareStatement(sql)) {
            for (int i = 0; i < params.length; i++) statement.setObject(i + 1, params[i]);
            ResultSet rows = statement.execute() ? statement.getResultSet() : null;
            return rows != null && rows.next() ? rows.getObject(1) : null;
        }
    }

    /** An interactive transaction. Each try has a name, by which any node can tell its fate. */
    static long topUp(long request, long card) throws Exception {
        return retry(inDoubt -> {
            if (inDoubt && name != null && (Boolean) run("SELECT committed FROM tidewater.outcome(?)", name)) return balance;
            name = UUID.randomUUID().toString();
            conn.setAutoCommit(false);
            run("SET LOCAL tidewater.next_name = '" + name + "'"); // After BEGIN, so that no pooler can part the two.
            balance = (Long) run("SELECT balance FROM cards WHERE id = ?", card) + AMOUNT;
            run("UPDATE cards SET balance = ? WHERE id = ?", balance, card);
            run("UPDATE accounts SET balance = balance - ? WHERE id = ?", AMOUNT, CLEARING_ACCOUNT);
            run("INSERT INTO entries VALUES (?, ?, 'top_up', ?, ?, ?)", card, request, AMOUNT, CLEARING_ACCOUNT, balance);
            conn.commit();
            conn.setAutoCommit(true);
            return balance;
        });
    }

    /**
     * A one-message transaction, which never gets 40001. The function recognises a request that it has
     * seen before, so after a doubt it is simply called again.
     */
    static long tap(long request, long card) throws Exception {
        return retry(inDoubt -> (Long) run("SELECT tap(?, ?, ?)", request, card, GATE));
    }

    public static void main(String[] args) throws Exception {
        long request = Long.parseLong(args[0]), card = Long.parseLong(args[1]);
        urls = List.of(args).subList(2, args.length);
        System.out.println("after the top-up: " + topUp(request, card));
        System.out.println("after the fare: " + tap(request + 1, card));
        conn.close();
    }
}
