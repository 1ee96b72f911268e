import java.net.URI;
import java.sql.*;
import java.util.concurrent.ThreadLocalRandom;

/** Pays fares until it is ended: Fares.java WAY URL CONNECTIONS STATEMENT. */
public class Fares {
    public static void main(String[] args) {
        for (int i = 0; i < Integer.parseInt(args[2]); i++) new Thread(() -> pay(args[0], URI.create(args[1]), args[3])).start();
    }

    static void pay(String way, URI url, String text) {
        String address = "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath();
        int card = text.indexOf("$1") < text.indexOf("$2") ? 1 : 2;
        try (Connection conn = DriverManager.getConnection(address, url.getUserInfo(), "")) {
            conn.setAutoCommit(way.equals("pgjdbc"));
            for (ThreadLocalRandom random = ThreadLocalRandom.current(); ; ) {
                try (PreparedStatement statement = conn.prepareStatement(text.replaceAll("\\$\\d", "?"))) {
                    statement.setLong(card, random.nextLong(100001, 120001));
                    statement.setInt(3 - card, random.nextInt(100, 401));
                    if (text.startsWith("SELECT")) statement.executeQuery().next();
                    else statement.executeUpdate();
                    if (!conn.getAutoCommit()) conn.commit();
                } catch (SQLException e) {
                    if (!e.getSQLState().equals("40001")) throw e;
                    conn.rollback();
                }
            }
        } catch (SQLException e) {
            e.printStackTrace();
            System.exit(1);
        }
    }
}
