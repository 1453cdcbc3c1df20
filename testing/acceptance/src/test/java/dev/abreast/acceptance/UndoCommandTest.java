package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What {@code abreast undo} does beside jobs, and beside commits that its archive lacks. */
class UndoCommandTest extends WithTenants {
  private long before;

  @BeforeEach
  void startArchived() throws Exception {
    start(0);
    before = commit("{'cypher':'UNWIND range(1, 4) AS id CREATE (:Bin {id: id, parts: id - 3})'}");
    run("archive", "past", "--once").result();
  }

  @Test
  void anUpdateStartsAfreshOnceARangeOfItIsUndone() throws Exception {
    String statement = "MATCH (b:Bin) SET b.kg = 6 / b.parts";
    assertFails(run("update", statement), 1, "by zero");

    assertFails(undoAll("--by", ""), 2, "not empty");
    Shell.Program undo = undoAll();
    assertThat(undo.result()).contains("2  Bin vertices changed in kg");
    assertThat(undo.err()).contains("is abandoned");

    commit("{'put':['Bin',3],'set':{'parts':2}}");
    run("update", statement).result();
    assertThat(read("MATCH (b:Bin) RETURN b.kg ORDER BY b.id")).isEqualTo("[[-3],[-6],[3],[6]]");
  }

  @Test
  void anUnfinishedLoadKeepsTheGraphClosedUntilAllOfItIsUndone() throws Exception {
    commitWith("{'put':'load-a','token':'t','closes_graph':true}", "");
    commitWith(
        "{'check':'load-a','token':'t','position':0},{'edit':'load-a','position':1}",
        "{'put':['Bin',5]},{'put':['Bin',6]}");
    long loaded = commit("");
    long changed = commit("{'put':['Bin',5],'set':{'kg':1}}");

    assertFails(undo(before, loaded), 1, "the graph stays closed");
    assertThat(read("SHOW JOBS")).contains("undo-of-load-a").doesNotContain("\"load-a");

    undo(changed - 1, changed).result();
    undo(before, loaded).result();
    assertThat(read("SHOW JOBS")).isEqualTo("[]");
    assertThat(read("MATCH (b:Bin) RETURN count(b)")).isEqualTo("[[4]]");
  }

  @Test
  void aJobIsNotTakenForUndoneIfOnlySomeOfItsStepsAre() throws Exception {
    for (String job : List.of("update-a", "load-a")) {
      commitWith("{'put':'%s','token':'t','closes_graph':true}".formatted(job), "");
      String step = "{'check':'%s','token':'t','position':%d},{'edit':'%1$s','position':1}";
      commitWith(step.formatted(job, 0), "{'put':['Bin','%s']}".formatted(job));
      before = commit("");
      commitWith(step.formatted(job, 1), "{'put':['Bin','more-%s']}".formatted(job));

      Shell.Program undo = undoAll();

      assertThat(undo.exitCode()).isEqualTo(job.equals("load-a") ? 0 : 2);
      assertThat(undo.err()).contains("abreast jobs --abandon");
    }
    assertThat(read("SHOW JOBS")).contains("update-a", "undo-of-load-a");
  }

  @Test
  void aFollowersCommitsStay() throws Exception {
    commitWith("{'put':'follow-db','token':'t'}", "{'put':['bikes',1]}");
    commit("{'delete':['Bin',1]}");

    Shell.Program undo = undoAll();

    undo.result();
    assertThat(undo.err()).contains("PostgreSQL follower");
    assertThat(read("MATCH (v:Bin|bikes) RETURN count(v)")).isEqualTo("[[5]]");
  }

  @Test
  void aNewcomerThatTheArchiveLacksInheritsNothing() throws Exception {
    long bad = commit("{'put':['Bin',1],'set':{'parts':null}}");
    run("archive", "past", "--once").result();
    commit("{'delete':['Bin',1]}");
    commit("{'put':['Bin',1]}");

    assertFails(run("undo", "past", "--after", before, "--until", bad), 1, "was deleted since");
    assertThat(read("MATCH (b:Bin {id: 1}) RETURN b.parts")).isEqualTo("[[null]]");
  }

  @Test
  void aSecondRunKnowsTheFirstOnesCommits() throws Exception {
    long bad = commit("{'cypher':'MATCH (b:Bin) SET b.parts = 9'}");
    undo(before, bad).result();

    assertThat(undo(before, bad).result()).contains("It changed nothing");
  }

  private void commitWith(String step, String changes) throws Exception {
    String body = "{'jobs':[%s],'do':[%s]}".formatted(step, changes);
    assertThat(post(port, admin, "/v1/commit", body).has("code")).isFalse();
  }

  private Shell.Program undoAll(Object... options) throws Exception {
    return undo(before, commit(""), options);
  }

  private Shell.Program undo(long after, long until, Object... options) throws Exception {
    run("archive", "past", "--once").result();
    return run(
        Stream.concat(
                Stream.of("undo", "past", "--after", after, "--until", until), Stream.of(options))
            .toArray());
  }

  private Shell.Program run(Object... command) throws Exception {
    return shell.abreast(
        Stream.concat(Stream.of(command), Stream.of(url, "--token", admin)).toArray());
  }

  private String read(String query) throws Exception {
    return rows(post(port, admin, "/v1/query", "{'members':{'m':{'query':'" + query + "'}}}"));
  }
}
