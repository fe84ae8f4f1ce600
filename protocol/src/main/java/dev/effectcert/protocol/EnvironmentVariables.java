package dev.effectcert.protocol;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Names of the variables that hosts and services receive. A manifest refers to them as {@code ${NAME}}. */
public final class EnvironmentVariables {
    /** The port on which the process listens: at 127.0.0.1, or at {@link #IP} in a service with {@code replicas}. */
    public static final String PORT = "EFFECTCERT_PORT";
    /** A private directory that is kept across restarts. */
    public static final String DATA_DIRECTORY = "EFFECTCERT_DATA_DIRECTORY";
    /** A directory whose files are kept with the run's logs. The harness never parses them. */
    public static final String LOG_DIRECTORY = "EFFECTCERT_LOG_DIRECTORY";
    /** The path of a Java 25 launcher. */
    public static final String JAVA = "EFFECTCERT_JAVA";

    /** The host's index, from 0. */
    public static final String HOST_ID = "EFFECTCERT_HOST_ID";

    public static final String HOST_COUNT = "EFFECTCERT_HOST_COUNT";
    /** Counts the host's starts, from 1. */
    public static final String INCARNATION = "EFFECTCERT_INCARNATION";

    public static final String GATEWAY_URL = "EFFECTCERT_GATEWAY_URL";
    /** The bearer token of this host and incarnation. */
    public static final String GATEWAY_TOKEN = "EFFECTCERT_GATEWAY_TOKEN";
    /** The port, at 127.0.0.1, of a proxy that tunnels {@code CONNECT host-N:80} to the port of host N. */
    public static final String PEER_PROXY_PORT = "EFFECTCERT_PEER_PROXY_PORT";

    /** The IP address at which every other process of the deployment reaches this one. */
    public static final String IP = "EFFECTCERT_IP";

    /** Under {@code assignment: server}, the {@link #IP} of each host in the order of their ids, separated by commas. */
    public static final String HOST_IPS = "EFFECTCERT_HOST_IPS";

    /** The index of a member of a service, from 0. */
    public static final String MEMBER_INDEX = "EFFECTCERT_MEMBER_INDEX";

    private EnvironmentVariables() {}

    /** Returns the name of the variable that holds the port, at 127.0.0.1, of the link to {@code serviceName}. */
    public static String getServicePortName(String serviceName) {
        return getServicePrefix(serviceName) + "_PORT";
    }

    /** Like {@link #getServicePortName}, for the link that carries only claims. */
    public static String getClaimPortName(String serviceName) {
        return getServicePrefix(serviceName) + "_CLAIM_PORT";
    }

    /** Returns the name of the variable that holds the IP address of one member. */
    public static String getMemberIpName(String serviceName, int index) {
        return getServicePrefix(serviceName) + "_" + index + "_IP";
    }

    /**
     * Returns the name of the variable that lists {@code IP:PORT} of each member, separated by commas.
     *
     * @param portName null if the service declares no ports
     */
    public static String getAddressesName(String serviceName, @Nullable String portName, boolean isClaimLink) {
        return getServicePrefix(serviceName)
                + (portName == null ? "" : "_" + formatNamePart(portName))
                + (isClaimLink ? "_CLAIM" : "")
                + "_ADDRESSES";
    }

    private static String getServicePrefix(String serviceName) {
        return "EFFECTCERT_SERVICE_" + formatNamePart(serviceName);
    }

    private static String formatNamePart(String name) {
        return name.toUpperCase(Locale.ROOT).replace('-', '_');
    }
}
