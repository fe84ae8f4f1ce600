package dev.effectcert.cli.admin;

import dev.effectcert.cli.client.ClientCommand;
import dev.effectcert.cli.common.ExitCodes;
import dev.effectcert.cli.terminal.TerminalText;
import dev.effectcert.lab.api.LostWrite;
import dev.effectcert.lab.client.LabClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = "Lists what a restore of the lab's disks has lost, and exits 1 if there is any such loss.")
final class RecoverCommand extends ClientCommand {
    @Option(
            names = "--accept-loss",
            description =
                    "Continues from the older disks. A published run keeps its outcome without its files, and a lost submission is cancelled.")
    boolean acceptsLoss;

    @Override
    protected int callLab(LabClient client) throws IOException, InterruptedException {
        client.getLab().nodes().stream()
                .filter(node -> node.state().equals("registry-diverged"))
                .forEach(node -> System.out.println("""
                        The registry on the disk of %s is not in use, because it and the restored disks each hold writes that the other lacks.
                        To use it instead, stop the first shard and the coordinators, move registry/ out of the other two witnesses' data directories, and start them all.
                        To give it up, stop that witness, move its registry/ away, and start it.""".formatted(node.name())));
        List<LostWrite> lostWrites = acceptsLoss ? client.acceptRollback() : client.listLostWrites();
        if (lostWrites.isEmpty()) {
            System.out.println("The registry has every write that the reachable nodes have seen.");
            return ExitCodes.PASS;
        }
        List<List<String>> rows = new ArrayList<>(List.of(List.of("RUN", "TEAM", "LOST WRITE", "OUTCOME")));
        for (LostWrite write : lostWrites) {
            rows.add(List.of(
                    write.runId(),
                    write.team(),
                    write.kind().getCode(),
                    write.outcome() == null ? "" : write.outcome().getCode()));
        }
        System.out.println(TerminalText.formatTable(rows));
        if (acceptsLoss) {
            System.out.println("The lab continues. The status of each of these runs says what it has lost.");
            return ExitCodes.PASS;
        }
        if (client.getLab().problem() == null) {
            System.out.println("""
                    A shard lacks evidence of these runs or, where the lost write is "finished", their reports.
                    If it was restored, put one of its newer disks back. If it was removed from the config, add it again.
                    Otherwise repeat this command with --accept-loss.""");
            return ExitCodes.FAIL;
        }
        System.out.println("""
                The registry was rolled back, so the lab starts no run and signs no verdict.
                If a newer disk of the first shard exists, stop the shard and the coordinators, put that disk back and start them.
                Otherwise repeat this command with --accept-loss.""");
        return ExitCodes.FAIL;
    }
}
