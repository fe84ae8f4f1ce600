package dev.effectcert.variants;

import dev.effectcert.protocol.Json;
import dev.effectcert.protocol.Workflow;
import dev.effectcert.reference.AotTraining;
import java.io.IOException;
import java.util.List;
import org.rocksdb.RocksDBException;

/** The {@link AotTraining} of the variants. Without it, each host would link the lambdas of all parts when it starts. */
public final class VariantTraining {
    private VariantTraining() {}

    public static void main(String[] arguments) throws IOException, RocksDBException {
        AotTraining.runTraining(arguments[0], VariantHost::startHost);
        // Some parts and stores use data binding.
        var _ = Json.decode(Json.encode(new Workflow("training", false, List.of())), Workflow.class);
    }
}
