package org.kestrel.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Keeps a light wallet running as a child process, with all its files in one folder. */
public final class Program {
    private static final long FIRST_PAUSE_MS = 250;
    private static final long LONGEST_PAUSE_MS = 30_000;
    /** A run that lasts this long has not failed to start. */
    private static final long SOUND_RUN_NS = TimeUnit.SECONDS.toNanos(30);
    private static final int FAILURES_TO_REPORT = 3;

    private final File binary;
    private final File home;
    private final String listen;
    private final String api;
    private Thread keeper;
    private volatile Run run;
    private volatile String failure;
    private volatile Runnable onStart;

    /** The API's address must never change, since the page's storage belongs to it. */
    public Program(File binary, File home, String listen, String api) {
        this.binary = binary;
        this.home = home;
        this.listen = listen;
        this.api = api;
    }

    /** Keeps the network's keys from the first install. An update must not move the owner's key to another network. */
    public void install(InputStream network) throws IOException {
        File file = new File(home, "network.json");
        if (file.length() == 0) {
            File draft = new File(home, "network.draft");
            Files.copy(network, draft.toPath(), StandardCopyOption.REPLACE_EXISTING);
            try (FileOutputStream written = new FileOutputStream(draft, true)) {
                written.getFD().sync();
            }
            Files.move(draft.toPath(), file.toPath(), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** Starts the program, and starts it again whenever it ends. A second call does nothing. */
    public synchronized void start() {
        if (keeper != null) return;
        keeper = new Thread("kestrel") {
            @Override public void run() {
                try {
                    keepRunning();
                } catch (InterruptedException stopped) {
                    // That is how it is told to end.
                }
            }
        };
        keeper.start();
    }

    /** Asks the program to end. If it is started again before that, the lock on its folder makes the new one wait its turn. */
    public synchronized void stop() {
        if (keeper != null) keeper.interrupt();
        keeper = null;
    }

    /**
     * Null until this run has written its token, which it does only once it has the port. Another app could be listening there
     * before that, and would be shown in place of the wallet.
     */
    public Api api() {
        Run current = run;
        if (current == null || !current.process.isAlive()) return null;
        String token = readToken();
        return token.isEmpty() || token.equals(current.earlierToken) ? null : new Api(api, token);
    }

    /** Runs this whenever a process has been started. */
    void onStart(Runnable listener) {
        onStart = listener;
    }

    /** Why it keeps failing to start, or null. */
    public String failure() {
        return failure;
    }

    private void keepRunning() throws InterruptedException {
        for (int failures = 0; ; ) {
            long began = System.nanoTime();
            String reason = runOnce();
            failures = System.nanoTime() - began > SOUND_RUN_NS ? 0 : failures + 1;
            failure = failures >= FAILURES_TO_REPORT ? reason : null;
            Thread.sleep(Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS << Math.min(failures, 10)));
        }
    }

    /** Returns why it ended. */
    private String runOnce() throws InterruptedException {
        File log = new File(home, "log");
        ProcessBuilder command = new ProcessBuilder(binary.getPath(), "node", "--light", "--network", "network.json",
            "--key", "me.key", "--data", "data", "--listen", listen, "--api", api);
        command.directory(home).redirectErrorStream(true).redirectOutput(log).environment().put("KESTREL_LOG", "warn");
        try {
            String earlierToken = readToken();
            Process process = command.start();
            run = new Run(process, earlierToken);
            if (onStart != null) onStart.run();
            try {
                int status = process.waitFor();
                List<String> lines = Files.readAllLines(log.toPath(), UTF_8);
                return "status " + status + (lines.isEmpty() ? "" : ": " + lines.get(lines.size() - 1));
            } finally {
                process.destroy();
            }
        } catch (IOException error) {
            return error.toString();
        }
    }

    private String readToken() {
        try {
            return new String(Files.readAllBytes(new File(home, "data/api-token").toPath()), UTF_8).trim();
        } catch (IOException missing) {
            return "";
        }
    }

    private static final class Run {
        final Process process;
        final String earlierToken;

        Run(Process process, String earlierToken) {
            this.process = process;
            this.earlierToken = earlierToken;
        }
    }
}
