package dev.effectcert.gateway;

import dev.effectcert.evidence.event.Sender;

/** Whom a credential identifies. */
record Principal(Tenant tenant, Sender sender) {}
