package dev.effectcert.dbscheduler;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.time.Instant;
import javax.sql.DataSource;

/**
 * Adds one condition to db-scheduler's poll. A dispatched poll sees only the first step of its workflow, and the
 * periodic poll sees every execution that does not await a dispatch.
 */
final class DispatchFilter {
    /** The execution time that marks a step as awaiting a dispatch. Reviving or rescheduling it sets another. */
    static final Instant AWAITING_DISPATCH = Instant.EPOCH;

    /** The poll of every strategy contains this, and no other statement of a host does. */
    private static final String DUE_CONDITION = "execution_time <= ?";

    private DispatchFilter() {}

    /** Returns a view of {@code dataSource} whose connections add the condition when they prepare a poll. */
    static DataSource filterPolls(DataSource dataSource) {
        return createProxy(DataSource.class, (_, method, arguments) -> {
            Object result = invokeMethod(dataSource, method, arguments);
            return result instanceof Connection connection ? filterPolls(connection) : result;
        });
    }

    private static Connection filterPolls(Connection connection) {
        return createProxy(Connection.class, (_, method, arguments) -> {
            if (method.getName().equals("prepareStatement")) {
                arguments[0] = ((String) arguments[0]).replace(DUE_CONDITION, DUE_CONDITION + formatCondition());
            }
            return invokeMethod(connection, method, arguments);
        });
    }

    private static String formatCondition() {
        return DispatchedPoll.findCurrent()
                .map(poll -> " AND execution_time = 'epoch' AND task_instance = '"
                        + poll.getWorkflowId().replace("'", "''") + "'")
                .orElse(" AND execution_time > 'epoch'");
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private static Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }
}
