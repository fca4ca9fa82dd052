package dev.quorate.server.execution;

import java.util.List;

/**
 * What a session will submit after its current request, as long as each request succeeds.
 *
 * @param endsWithCommit whether a commit follows the last of {@code requests}
 */
public record Pipeline(List<Request.Execute> requests, boolean endsWithCommit) {}
