# With TLS, the HTTP port names users and labels only on request

**Problem.** The metrics by user and label put both on the HTTP port, which has no authentication. With 1.1.0, only an administrator of a cluster with TLS could read them.

| Option | Result |
|---|---|
| Hash the names | Names are short and guessable, and a dashboard cannot show them. |
| HTTP basic authentication | It sends an administrator's password without encryption. |
| TLS on the HTTP port | Safe, but every scrape job needs an administrator's certificate, which may also change the cluster. |
| Omit the series unless `--expose-user-metrics` | Chosen. |

Without TLS they stay, because the main port then shows labels to anyone. The filter matches the tag `user`, so it covers later metrics too.

**Test.** `SecureClusterTest.metricsNameUsersAndLabelsOnlyWithTheirOption`.
