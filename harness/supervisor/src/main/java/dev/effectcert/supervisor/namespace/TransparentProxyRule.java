package dev.effectcert.supervisor.namespace;

import static dev.effectcert.supervisor.namespace.NetlinkMessages.concatenateParts;
import static dev.effectcert.supervisor.namespace.NetlinkMessages.encodeAttribute;
import static dev.effectcert.supervisor.namespace.NetlinkMessages.encodeMessage;
import static dev.effectcert.supervisor.namespace.NetlinkMessages.encodeNested;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.net.Inet4Address;
import java.util.Arrays;

/**
 * Installs {@code ip daddr RANGE ip daddr != OWN meta l4proto tcp tproxy to 127.0.0.1:PORT} in the prerouting hook of
 * nftables, without the nft program. The attribute numbers are those of linux/netfilter/nf_tables.h.
 */
final class TransparentProxyRule {
    private static final int AF_NETLINK = 16;
    private static final int SOCK_RAW = 3;
    private static final int NETLINK_NETFILTER = 12;
    private static final int MAX_REPLY_BYTES = 4096;

    private static final int NFNL_SUBSYS_NFTABLES = 10;
    private static final int NFNL_MSG_BATCH_BEGIN = 16;
    private static final int NFNL_MSG_BATCH_END = 17;
    private static final int NFT_MSG_NEWTABLE = NFNL_SUBSYS_NFTABLES << 8;
    private static final int NFT_MSG_NEWCHAIN = NFT_MSG_NEWTABLE + 3;
    private static final int NFT_MSG_NEWRULE = NFT_MSG_NEWTABLE + 6;
    private static final int NLM_F_REQUEST = 0x1;
    private static final int NLM_F_ACK = 0x4;
    private static final int NLM_F_CREATE = 0x400;

    private static final int NFPROTO_IPV4 = 2;
    private static final int NF_INET_PRE_ROUTING = 0;
    private static final int NFT_META_L4PROTO = 16;
    private static final int NFT_PAYLOAD_NETWORK_HEADER = 1;
    private static final int NFT_CMP_EQ = 0;
    private static final int NFT_CMP_NEQ = 1;
    private static final int NFT_REG_1 = 1;
    private static final int NFT_REG_2 = 2;
    private static final byte IPPROTO_TCP = 6;
    private static final int DESTINATION_OFFSET = 16;
    private static final String NAME = "effectcert";

    private TransparentProxyRule() {}

    /** Acts on the calling thread's namespace. The range is the first {@code prefixBytes} of {@code ownAddress}. */
    static void installRule(Inet4Address ownAddress, int prefixBytes, int proxyPort) throws IOException {
        byte[] batch = encodeBatch(ownAddress.getAddress(), prefixBytes, proxyPort);
        try (Arena arena = Arena.ofConfined()) {
            int socket = Libc.callFunction("socket", AF_NETLINK, SOCK_RAW, NETLINK_NETFILTER);
            try {
                MemorySegment reply = arena.allocate(MAX_REPLY_BYTES);
                Libc.callFunction(
                        "write",
                        socket,
                        arena.allocateFrom(ValueLayout.JAVA_BYTE, batch).address(),
                        batch.length);
                // Only the last message asks for an acknowledgement, and an error of any other precedes that.
                Libc.callFunction("read", socket, reply.address(), MAX_REPLY_BYTES);
                int errno = NetlinkMessages.decodeErrno(reply.toArray(ValueLayout.JAVA_BYTE));
                if (errno != 0) {
                    throw new IOException("nftables refused a tproxy rule with errno " + errno);
                }
            } finally {
                Libc.callFunction("close", socket);
            }
        }
    }

    private static byte[] encodeBatch(byte[] ownAddress, int prefixBytes, int proxyPort) {
        int flags = NLM_F_REQUEST | NLM_F_CREATE;
        byte[] table = encodeAttribute(1, NAME);
        byte[] hook = encodeNested(4, encodeAttribute(1, NF_INET_PRE_ROUTING), encodeAttribute(2, 0));
        byte[] expressions = encodeNested(
                4,
                encodeDestinationTest(NFT_CMP_EQ, Arrays.copyOf(ownAddress, prefixBytes)),
                encodeDestinationTest(NFT_CMP_NEQ, ownAddress),
                encodeExpression("meta", encodeAttribute(1, NFT_REG_1), encodeAttribute(2, NFT_META_L4PROTO)),
                encodeComparison(NFT_CMP_EQ, new byte[] {IPPROTO_TCP}),
                encodeImmediate(NFT_REG_1, new byte[] {127, 0, 0, 1}),
                encodeImmediate(NFT_REG_2, NetlinkMessages.encodeShort(proxyPort)),
                encodeExpression(
                        "tproxy",
                        encodeAttribute(1, NFPROTO_IPV4),
                        encodeAttribute(2, NFT_REG_1),
                        encodeAttribute(3, NFT_REG_2)));
        return concatenateParts(
                encodeMessage(NFNL_MSG_BATCH_BEGIN, NLM_F_REQUEST, 0, NFNL_SUBSYS_NFTABLES),
                encodeMessage(NFT_MSG_NEWTABLE, flags, NFPROTO_IPV4, 0, table),
                encodeMessage(NFT_MSG_NEWCHAIN, flags, NFPROTO_IPV4, 0, table, encodeAttribute(3, NAME), hook),
                encodeMessage(
                        NFT_MSG_NEWRULE,
                        flags | NLM_F_ACK,
                        NFPROTO_IPV4,
                        0,
                        table,
                        encodeAttribute(2, NAME),
                        expressions),
                encodeMessage(NFNL_MSG_BATCH_END, NLM_F_REQUEST, 0, NFNL_SUBSYS_NFTABLES));
    }

    private static byte[] encodeDestinationTest(int operator, byte[] prefix) {
        return concatenateParts(
                encodeExpression(
                        "payload",
                        encodeAttribute(1, NFT_REG_1),
                        encodeAttribute(2, NFT_PAYLOAD_NETWORK_HEADER),
                        encodeAttribute(3, DESTINATION_OFFSET),
                        encodeAttribute(4, prefix.length)),
                encodeComparison(operator, prefix));
    }

    private static byte[] encodeComparison(int operator, byte[] value) {
        return encodeExpression(
                "cmp",
                encodeAttribute(1, NFT_REG_1),
                encodeAttribute(2, operator),
                encodeNested(3, encodeAttribute(1, value)));
    }

    private static byte[] encodeImmediate(int register, byte[] value) {
        return encodeExpression("immediate", encodeAttribute(1, register), encodeNested(2, encodeAttribute(1, value)));
    }

    private static byte[] encodeExpression(String name, byte[]... attributes) {
        return encodeNested(1, encodeAttribute(1, name), encodeNested(2, attributes));
    }
}
