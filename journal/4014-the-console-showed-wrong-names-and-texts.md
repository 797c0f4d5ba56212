# 4014: The console showed wrong names and texts

**Found by** a review of the console in Chromium.

| Fault and cause | Fix |
| --- | --- |
| The link to a new view guessed its name from the SQL, without its schema. | The name comes from the catalog. |
| The style sheet collapsed spaces, and cut long texts. | A value is shown whole, and wraps. |
| A plan was fetched once, and outlived a replacement. | It is cleared when the name gets another view. |
| A renamed view lost its SQL, since that was found by name. | It is followed by its id, with a link to the new name. |
| A lone `SET` said only "Done", though each run is its own session. | The result says how long it holds. |
| Leaving the SQL page threw away the element for the result. | There is one such page for the life of the tab. |
| A token outside Latin-1 made every `fetch` throw. | It is sent as UTF-8, and is refused like any wrong token. |
| A name with a comma was taken for a list of views. | That view is followed by a live query. |
| A year got a comma. | Four digits get none. |
| Without `JSON.rawJSON`, a delta with a long number threw, and the next message made the old rows live again. | An error in a message ends the connection, and this one is named. |
| A view stayed "too large" after it had shrunk. | The message speaks of the past, and says to reload. Each retry would cost a snapshot of 32 MiB. |
| The page of the tutorial took any query string for the reply to a login. | It looks for the parameters of such a reply. |

**Test.** `console::names_texts_plans_and_results_are_shown_as_they_are`, and the test of the tutorial for its page. The new wording of "too large" has no test.
