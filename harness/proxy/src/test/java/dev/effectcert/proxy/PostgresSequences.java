package dev.effectcert.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates requests to PostgreSQL, in which {@link #MARK} names the first statement of a request that can fail. With the setting
 * {@code test.fails}, {@link #SCHEMA} makes the server itself fail that statement.
 */
final class PostgresSequences {
    static final String MARK = "FAIL";

    /** A deferred trigger is the only way to fail a COMMIT at will. Each transaction block therefore starts with a row that has one. */
    static final String SCHEMA = """
            CREATE TABLE items (id int, block_start timestamptz);
            CREATE FUNCTION check_id(id int, mark text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
              IF mark <> '' AND current_setting('test.fails')::bool THEN RAISE deadlock_detected; END IF;
              RETURN id;
            END $$;
            CREATE FUNCTION check_commit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
              IF current_query() LIKE '%/* FAIL */%' AND NEW.block_start < statement_timestamp()
                AND current_setting('test.fails')::bool THEN RAISE serialization_failure; END IF;
              RETURN NULL;
            END $$;
            CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON items INITIALLY DEFERRED
              FOR EACH ROW EXECUTE FUNCTION check_commit();
            """;

    private static final List<String> BEGINS = List.of("BEGIN", "start transaction", "/* END; */ BEGIN -- ; COMMIT\n");
    private static final List<String> COMMITS = List.of("COMMIT", "end", "COMMIT WORK");
    private static final List<String> SESSION_STATEMENTS = List.of(
            "SAVEPOINT \"s;\"",
            "SAVEPOINT \"s;\"",
            "ROLLBACK TO \"s;\"",
            "RELEASE \"s;\"",
            "ROLLBACK",
            "SET lock_timeout = 1000",
            "SET LOCAL test.text = '; COMMIT; '''",
            "SHOW lock_timeout");
    private static final List<String> WRITES = List.of(
            "INSERT INTO items VALUES (check_id(%s, '%s'))",
            "DO $$ BEGIN INSERT INTO items VALUES (check_id(%s, '%s')); END $$");

    /** {@code ending} is the type of its last message: a Query, a Sync or a Flush. */
    record Request(List<String> statements, char ending, boolean bindsAhead) {}

    private final Random random;
    private int rowCount;

    PostgresSequences(int seed) {
        random = new Random(seed);
    }

    List<Request> generateRequests() {
        List<Request> requests = new ArrayList<>();
        while (requests.size() < 12 || requests.getLast().ending() == 'H') {
            List<String> statements = generateStatements();
            // A failed request that ends in a Flush makes the server skip a Query. Its reply also has no transaction
            // status,
            // without which the proxy takes ROLLBACK TO for the end of the transaction.
            String endings = (!requests.isEmpty() && requests.getLast().ending() == 'H' ? "S" : "QQS")
                    + (statements.toString().contains("ROLLBACK TO") ? "" : "H");
            // The end of a transaction drops its portals.
            boolean bindsAhead =
                    !statements.toString().matches("(?is).*(COMMIT|END|ROLLBACK).*") && random.nextBoolean();
            requests.add(new Request(statements, endings.charAt(random.nextInt(endings.length())), bindsAhead));
        }
        return requests;
    }

    private List<String> generateStatements() {
        List<String> statements = new ArrayList<>();
        boolean isMarkDue = random.nextInt(3) == 0;
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            String mark = isMarkDue ? MARK : "";
            int kind = random.nextInt(4);
            switch (kind) {
                case 0 -> statements.add(pickText(SESSION_STATEMENTS));
                case 1 -> statements.add(pickText(WRITES).formatted(++rowCount, mark));
                case 2 -> {
                    statements.add(pickText(BEGINS));
                    statements.add("INSERT INTO items VALUES (check_id(%s, '%s'), statement_timestamp())"
                            .formatted(++rowCount, mark));
                }
                // The proxy does not know what a ROLLBACK in the same request leaves to commit.
                default ->
                    statements.add(pickText(COMMITS)
                            + (isMarkDue && !statements.toString().contains("ROLLBACK") ? " /* FAIL */" : ""));
            }
            isMarkDue &= kind == 0;
        }
        return statements;
    }

    private String pickText(List<String> texts) {
        return texts.get(random.nextInt(texts.size()));
    }
}
