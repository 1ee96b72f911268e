import java.math.BigDecimal;
import java.util.*;
import java.util.logging.LogManager;
import javax.persistence.*;
import org.hibernate.LockMode;
import org.hibernate.Session;
import org.hibernate.cfg.Configuration;

// Hibernate's quick start. The argument is the JDBC URL of an empty database.
@SuppressWarnings("deprecation")
public class Hibernate {
    @Entity(name = "Rider")
    public static class Rider {
        @Id @GeneratedValue(strategy = GenerationType.SEQUENCE) Long id;
        @Column(unique = true, length = 40) String name;
        @Version int version;
        @OneToMany(mappedBy = "rider", cascade = CascadeType.ALL) List<Card> cards = new ArrayList<>();
        @ElementCollection Set<String> aliases = new HashSet<>();
    }

    @Entity(name = "Card")
    public static class Card {
        @Id @GeneratedValue(strategy = GenerationType.IDENTITY) Long id;
        @ManyToOne(optional = false) Rider rider;
        BigDecimal balance = BigDecimal.TEN;
        Date issued = new Date();
    }

    static Session open(String url, String schemaAction) {
        return new Configuration().addAnnotatedClass(Rider.class).addAnnotatedClass(Card.class)
            .setProperty("hibernate.connection.url", url).setProperty("hibernate.hbm2ddl.auto", schemaAction)
            .buildSessionFactory().openSession();
    }

    public static void main(String[] args) {
        LogManager.getLogManager().reset();
        Thread.currentThread().setContextClassLoader(Hibernate.class.getClassLoader());
        for (String schemaAction : List.of("create", "update")) {
            open(args[0], schemaAction).close();
        }
        Session s = open(args[0], "validate");
        s.beginTransaction();
        Rider rider = new Rider();
        Card card = new Card();
        rider.name = "ada";
        rider.aliases.add("countess");
        rider.cards.add(card);
        card.rider = rider;
        s.persist(rider);
        s.getTransaction().commit();
        s.clear();

        s.beginTransaction();
        rider = (Rider) s.get(Rider.class, rider.id, LockMode.UPGRADE);
        rider.name = "Ada";
        s.createQuery("update Card set balance = balance - 2.5 where rider = :rider").setParameter("rider", rider).executeUpdate();
        s.getTransaction().commit();
        Object row = s.createQuery("select r.name, r.version, sum(c.balance) from Rider r join r.cards c group by r.name, r.version").setMaxResults(1).uniqueResult();
        System.out.println(Arrays.toString((Object[]) row) + " " + rider.aliases);
        System.exit(0);
    }
}
