# A name committed after `false` while the adjudicator was still 0.3.0

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFalseIsFinalUnderAnAdjudicatorOfTheLastRelease` in `test/upgrade`
- **Found by:** a tester

**How it showed.** During a rolling upgrade one of two gates was moved to another space. The other was told `false` of a name, and the first then committed it, in 38 of 480 tries. Both used upgraded nodes.

**Cause.** A call or a rerun is judged beside the adjudicator. That of 0.3.0 commits a name unless its list of roles meets that of a fate, and so knows none of the [ties](../owners-of-names.md#ties) that came later.

**Fix.** Until format 12 a gateway reads a call's name first, and [keeps a transaction to itself](../owners-of-names.md#an-adjudicator-of-030) if the text has a fate, or the lists do not show all its giver's ties. A space's `false` lists `tidewater`.

**Cost.** Until format 12, a named call takes one more read at its site. These givers get no calls or reruns, so each of their writes of a contended row takes a round trip:

- a role in no space, other than `tidewater`, if any space exists or it is a member of a login;
- a role that has left a space, and the roles of that space; and those of all spaces, once a role that a login of one space could take has got its first;
- a login that has a space of its own and takes a role of another; and the roles of a space that is set for a login which is in another too;
- a role that writes through a group with a login in no space.

Under an adjudicator of 0.3.0 its rule still decides between a request and a fate that its site has yet to hear of, in two cases: the site has not heard of the change of roles that ties them either, or the fate is that of a superuser under a role.
Clients of a node of 0.3.0 have that release's rules altogether, and so no role should be moved until every node is upgraded.
