package org.kestrel.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;

/** CoreTest FOLDER: the app's logic, with shell scripts in place of the program. `mobile/test` runs it in a network namespace. */
public final class CoreTest {
    private static final String WRITE_TOKEN = "mkdir -p data; echo $$ > data/api-token; ";
    private static Path folder;

    public static void main(String[] arguments) throws Exception {
        folder = Path.of(arguments[0]);
        int passed = 0;
        for (var test : CoreTest.class.getDeclaredMethods()) {
            if (!test.getName().startsWith("test")) continue;
            test.invoke(null);
            passed++;
        }
        System.out.println(passed + " passed, 0 failed");
    }

    static void testAProgramThatEndsIsStartedAgainAndOneThatIsStoppedIsNot() throws Exception {
        Program program = program(home(), WRITE_TOKEN + "exec sleep 600");
        program.start();
        program.start();
        ProcessHandle first = await(() -> process(program));
        equal(1L, ProcessHandle.current().children().count());
        first.destroyForcibly();
        ProcessHandle second = await(() -> first.equals(process(program)) ? null : process(program));
        equal(null, program.failure());
        program.stop();
        second.onExit().get();
        Thread.sleep(1500);
        equal(null, program.api());
        equal(0L, ProcessHandle.current().children().count());
    }

    static void testTheTokenOfAnEarlierRunOpensNoPage() throws Exception {
        Path home = home();
        Files.writeString(Files.createDirectory(home.resolve("data")).resolve("api-token"), "old");
        Program program = program(home, "touch started; until [ -e go ]; do sleep 0.05; done; " + WRITE_TOKEN + "exec sleep 600");
        program.start();
        await(() -> Files.exists(home.resolve("started")) ? true : null);
        equal(null, program.api());
        Files.createFile(home.resolve("go"));
        ProcessHandle process = await(() -> process(program));
        program.stop();
        process.onExit().get();
    }

    static void testAProgramThatCannotStartSaysWhy() throws Exception {
        Program program = program(home(), "echo first; echo 'the port is taken' >&2; exit 3");
        program.start();
        equal("status 3: the port is taken", await(program::failure));
        program.stop();
    }

    static void testAnUpdateKeepsTheFirstNetwork() throws Exception {
        Path home = home();
        for (String network : List.of("first", "second")) program(home, "").install(new ByteArrayInputStream(network.getBytes(UTF_8)));
        equal("first", Files.readString(home.resolve("network.json")));
    }

    static void testOnlyTheProgramsOwnPagesAreShown() {
        Api api = new Api("127.0.0.1:7780", "secret");
        equal(true, api.serves(api.page()) && api.serves("http://127.0.0.1:7780/#/pay"));
        for (String url : List.of("http://127.0.0.1:77801/", "http://127.0.0.1:7780@example.org/", "https://example.org/", "intent://x", "")) {
            equal(false, api.serves(url));
        }
    }

    static void testNamesAreResolvedOneAtATimeAndPassedOnAsText() throws Exception {
        List<String> asked = new ArrayList<>();
        List<String> told = new CopyOnWriteArrayList<>();
        Nearby nearby = new Nearby(new Recorder(asked));
        for (String name : List.of("a&b=c d", "gone", "silent", "six", "silent")) nearby.found(name);
        nearby.lost("gone");
        equal(List.of("a&b=c d"), asked);
        nearby.resolved("a&b=c d", InetAddress.getByName("10.0.0.2"), 7700, "n#1");
        nearby.notResolved("silent");
        nearby.resolved("six", InetAddress.getByName("::1"), 7700, "n");

        List<String> networks = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/v1/nearby", call -> {
            if (call.getRequestMethod().equals("POST")) told.add(call.getRequestURI().getRawQuery());
            if (call.getRequestMethod().equals("PUT")) networks.add(call.getRequestURI().getRawQuery());
            byte[] answer = "{\"name\":\"0f\",\"port\":7701,\"network\":\"ab\"}".getBytes(UTF_8);
            call.sendResponseHeaders("Bearer secret".equals(call.getRequestHeaders().getFirst("Authorization")) ? 200 : 401, answer.length);
            call.getResponseBody().write(answer);
            call.close();
        });
        server.start();
        try {
            String address = "127.0.0.1:" + server.getAddress().getPort();
            equal(false, nearby.exchange(new Api(address, "wrong")));
            equal(true, nearby.exchange(new Api(address, "secret")));
            equal(List.of("name=a%26b%3Dc+d&address=10.0.0.2:7700&network=n%231"), told);
            equal(List.of("a&b=c d", "silent", "six", "0f 7701 ab", "silent"), asked);
            nearby.lost("a&b=c d");
            for (int number = 0; number < 100; number++) nearby.found("crowd " + number);
            equal(true, nearby.exchange(new Api(address, "secret")));
            equal(1, told.size());
            equal(List.of("stop", "crowd 36"), asked.subList(asked.size() - 2, asked.size()));
            equal("networks=" + LocalNetworks.list(), networks.get(0));
        } finally {
            server.stop(0);
        }
    }

    static void testAPhoneThatHasLeftHoldsUpNoOther() throws Exception {
        List<String> asked = new CopyOnWriteArrayList<>();
        Nearby nearby = new Nearby(new Recorder(asked));
        nearby.found("gone");
        nearby.lost("gone");
        nearby.found("silent");
        nearby.found("kiosk");
        nearby.notResolved("gone");
        equal(List.of("gone", "stop", "silent"), asked);

        Program neverStarted = program(home(), "");
        Thread follower = new Thread(new FutureTask<Void>(() -> {
            nearby.follow(neverStarted);
            return null;
        }));
        follower.start();
        try {
            await(() -> asked.contains("kiosk") ? true : null);
        } finally {
            follower.interrupt();
        }
        equal(List.of("gone", "stop", "silent", "stop", "kiosk"), List.copyOf(asked).subList(0, 5));
    }

    /** See `mobile/test` for the interfaces. */
    static void testWiFiIsNamedToTheProgramAndMobileDataIsNot() throws Exception {
        equal(NetworkInterface.getByName("wifi").getIndex() + ":192.0.2.7/24,", LocalNetworks.list());
    }

    /** A directory that never answers, and lists what it is asked. */
    private record Recorder(List<String> asked) implements Nearby.Directory {
        @Override public void announce(String name, int port, String network) {
            asked.add(name + " " + port + " " + network);
        }

        @Override public void resolve(String name) {
            asked.add(name);
        }

        @Override public void stopResolving() {
            asked.add("stop");
        }
    }

    private static Path home() throws Exception {
        return Files.createTempDirectory(folder, "home");
    }

    private static Program program(Path home, String script) throws Exception {
        File binary = Files.writeString(home.resolve("kestrel"), "#!/bin/sh\n" + script + "\n").toFile();
        equal(true, binary.setExecutable(true));
        return new Program(binary, home.toFile(), "unused", "unused");
    }

    /** The scripts write their process ids as their tokens. */
    private static ProcessHandle process(Program program) {
        Api api = program.api();
        return api == null ? null : ProcessHandle.of(Long.parseLong(api.page().split("=")[1])).orElse(null);
    }

    private static <T> T await(Callable<T> ask) throws Exception {
        for (int tries = 0; tries < 1200; tries++, Thread.sleep(50)) {
            T answer = ask.call();
            if (answer != null) return answer;
        }
        throw new AssertionError("it never happened");
    }

    private static void equal(Object wanted, Object got) {
        if (!Objects.equals(wanted, got)) throw new AssertionError("wanted " + wanted + ", got " + got);
    }
}
