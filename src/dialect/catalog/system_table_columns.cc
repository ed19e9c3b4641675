// The columns that the tables of pg_catalog and information_schema have in PostgreSQL 15. Clients choose
// their queries by the reported server_version.
#include <array>

#include "dialect/catalog/system_tables.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kTablePrivilegeColumns =
    "grantor grantee table_catalog table_schema table_name privilege_type is_grantable with_hierarchy";

constexpr std::string_view kTableUseColumns =
    "relid:oid schemaname relname seq_scan:int8 idx_scan:int8 n_live_tup:int8 n_dead_tup:int8 "
    "last_vacuum:timestamptz last_autovacuum:timestamptz last_analyze:timestamptz "
    "last_autoanalyze:timestamptz";

constexpr auto kDeclarations = std::to_array<SystemTableDeclaration>({
    {"pg_am", 2601, "oid:oid amname amhandler:regproc amtype:char"},
    {"pg_amop", 2602,
     "oid:oid amopfamily:oid amoplefttype:oid amoprighttype:oid amopstrategy:int2 amoppurpose:char "
     "amopopr:oid amopmethod:oid amopsortfamily:oid"},
    {"pg_amproc", 2603,
     "oid:oid amprocfamily:oid amproclefttype:oid amprocrighttype:oid amprocnum:int2 amproc:regproc"},
    {"pg_attrdef", 2604, "oid:oid adrelid:oid adnum:int2 adbin"},
    {"pg_attribute", 1249,
     "attrelid:oid attname atttypid:oid attstattarget:int4 attlen:int2 attnum:int2 attndims:int4 "
     "attcacheoff:int4 atttypmod:int4 attbyval:bool attalign:char attstorage:char attcompression:char "
     "attnotnull:bool atthasdef:bool atthasmissing:bool attidentity:char attgenerated:char "
     "attisdropped:bool attislocal:bool attinhcount:int4 attcollation:oid attacl:_text attoptions:_text "
     "attfdwoptions:_text attmissingval"},
    {"pg_auth_members", 1261, "roleid:oid member:oid grantor:oid admin_option:bool"},
    {"pg_available_extensions", 12081, "name default_version installed_version comment"},
    {"pg_cast", 2605, "oid:oid castsource:oid casttarget:oid castfunc:oid castcontext:char castmethod:char"},
    {"pg_class", 1259,
     "oid:oid relname relnamespace:oid reltype:oid reloftype:oid relowner:oid relam:oid relfilenode:oid "
     "reltablespace:oid relpages:int4 reltuples:float4 relallvisible:int4 reltoastrelid:oid "
     "relhasindex:bool relisshared:bool relpersistence:char relkind:char relnatts:int2 relchecks:int2 "
     "relhasrules:bool relhastriggers:bool relhassubclass:bool relrowsecurity:bool "
     "relforcerowsecurity:bool relispopulated:bool relreplident:char relispartition:bool relrewrite:oid "
     "relfrozenxid:oid relminmxid:oid relacl:_text reloptions:_text relpartbound"},
    {"pg_collation", 3456,
     "oid:oid collname collnamespace:oid collowner:oid collprovider:char collisdeterministic:bool "
     "collencoding:int4 collcollate collctype colliculocale collversion"},
    {"pg_constraint", 2606,
     "oid:oid conname connamespace:oid contype:char condeferrable:bool condeferred:bool "
     "convalidated:bool conrelid:oid contypid:oid conindid:oid conparentid:oid confrelid:oid "
     "confupdtype:char confdeltype:char confmatchtype:char conislocal:bool coninhcount:int4 "
     "connoinherit:bool conkey:_int2 confkey:_int2 conpfeqop:_oid conppeqop:_oid conffeqop:_oid "
     "confdelsetcols:_int2 conexclop:_oid conbin"},
    {"pg_conversion", 2607,
     "oid:oid conname connamespace:oid conowner:oid conforencoding:int4 contoencoding:int4 "
     "conproc:regproc condefault:bool"},
    {"pg_database", 1262,
     "oid:oid datname datdba:oid encoding:int4 datlocprovider:char datistemplate:bool datallowconn:bool "
     "datconnlimit:int4 datfrozenxid:oid datminmxid:oid dattablespace:oid datcollate datctype "
     "daticulocale datcollversion datacl:_text"},
    {"pg_db_role_setting", 2964, "setdatabase:oid setrole:oid setconfig:_text"},
    {"pg_default_acl", 826, "oid:oid defaclrole:oid defaclnamespace:oid defaclobjtype:char defaclacl:_text"},
    {"pg_depend", 2608,
     "classid:oid objid:oid objsubid:int4 refclassid:oid refobjid:oid refobjsubid:int4 deptype:char"},
    {"pg_description", 2609, "objoid:oid classoid:oid objsubid:int4 description"},
    {"pg_enum", 3501, "oid:oid enumtypid:oid enumsortorder:float4 enumlabel"},
    {"pg_event_trigger", 3466,
     "oid:oid evtname evtevent evtowner:oid evtfoid:oid evtenabled:char evttags:_text"},
    {"pg_extension", 3079,
     "oid:oid extname extowner:oid extnamespace:oid extrelocatable:bool extversion extconfig:_oid "
     "extcondition:_text"},
    {"pg_foreign_data_wrapper", 2328,
     "oid:oid fdwname fdwowner:oid fdwhandler:oid fdwvalidator:oid fdwacl:_text fdwoptions:_text"},
    {"pg_foreign_server", 1417,
     "oid:oid srvname srvowner:oid srvfdw:oid srvtype srvversion srvacl:_text srvoptions:_text"},
    {"pg_foreign_table", 3118, "ftrelid:oid ftserver:oid ftoptions:_text"},
    {"pg_index", 2610,
     "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool "
     "indnullsnotdistinct:bool indisprimary:bool indisexclusion:bool indimmediate:bool "
     "indisclustered:bool indisvalid:bool indcheckxmin:bool indisready:bool indislive:bool "
     "indisreplident:bool indkey:int2vector indcollation:oidvector indclass:oidvector "
     "indoption:int2vector indexprs indpred"},
    {"pg_indexes", 12043, "schemaname tablename indexname tablespace indexdef"},
    {"pg_inherits", 2611, "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool"},
    {"pg_init_privs", 3394, "objoid:oid classoid:oid objsubid:int4 privtype:char initprivs:_text"},
    {"pg_language", 2612,
     "oid:oid lanname lanowner:oid lanispl:bool lanpltrusted:bool lanplcallfoid:oid laninline:oid "
     "lanvalidator:oid lanacl:_text"},
    {"pg_largeobject_metadata", 2995, "oid:oid lomowner:oid lomacl:_text"},
    {"pg_matviews", 12038,
     "schemaname matviewname matviewowner tablespace hasindexes:bool ispopulated:bool definition"},
    {"pg_namespace", 2615, "oid:oid nspname nspowner:oid nspacl:_text"},
    {"pg_opclass", 2616,
     "oid:oid opcmethod:oid opcname opcnamespace:oid opcowner:oid opcfamily:oid opcintype:oid "
     "opcdefault:bool opckeytype:oid"},
    {"pg_operator", 2617,
     "oid:oid oprname oprnamespace:oid oprowner:oid oprkind:char oprcanmerge:bool oprcanhash:bool "
     "oprleft:oid oprright:oid oprresult:oid oprcom:oid oprnegate:oid oprcode:regproc oprrest:regproc "
     "oprjoin:regproc"},
    {"pg_opfamily", 2753, "oid:oid opfmethod:oid opfname opfnamespace:oid opfowner:oid"},
    {"pg_partitioned_table", 3350,
     "partrelid:oid partstrat:char partnatts:int2 partdefid:oid partattrs:int2vector partclass:oidvector "
     "partcollation:oidvector partexprs"},
    {"pg_policies", 12018, "schemaname tablename policyname permissive roles:_name cmd qual with_check"},
    {"pg_policy", 3256,
     "oid:oid polname polrelid:oid polcmd:char polpermissive:bool polroles:_oid polqual polwithcheck"},
    {"pg_prepared_xacts", 12019, "transaction gid prepared:timestamptz owner database"},
    {"pg_proc", 1255,
     "oid:oid proname pronamespace:oid proowner:oid prolang:oid procost:float4 prorows:float4 "
     "provariadic:oid prosupport:regproc prokind:char prosecdef:bool proleakproof:bool proisstrict:bool "
     "proretset:bool provolatile:char proparallel:char pronargs:int2 pronargdefaults:int2 prorettype:oid "
     "proargtypes:oidvector proallargtypes:_oid proargmodes:_char proargnames:_text proargdefaults "
     "protrftypes:_oid prosrc probin prosqlbody proconfig:_text proacl:_text"},
    {"pg_publication", 6104,
     "oid:oid pubname pubowner:oid puballtables:bool pubinsert:bool pubupdate:bool pubdelete:bool "
     "pubtruncate:bool pubviaroot:bool"},
    {"pg_publication_namespace", 6237, "oid:oid pnpubid:oid pnnspid:oid"},
    {"pg_publication_rel", 6106, "oid:oid prpubid:oid prrelid:oid prqual prattrs:int2vector"},
    {"pg_publication_tables", 12068, "pubname schemaname tablename attnames:_name rowfilter"},
    {"pg_range", 3541,
     "rngtypid:oid rngsubtype:oid rngmultitypid:oid rngcollation:oid rngsubopc:oid rngcanonical:regproc "
     "rngsubdiff:regproc"},
    {"pg_rewrite", 2618,
     "oid:oid rulename ev_class:oid ev_type:char ev_enabled:char is_instead:bool ev_qual ev_action"},
    {"pg_roles", 12000,
     "rolname rolsuper:bool rolinherit:bool rolcreaterole:bool rolcreatedb:bool rolcanlogin:bool "
     "rolreplication:bool rolconnlimit:int4 rolpassword rolvaliduntil:timestamptz rolbypassrls:bool "
     "rolconfig:_text oid:oid"},
    {"pg_rules", 12023, "schemaname tablename rulename definition"},
    {"pg_seclabel", 3596, "objoid:oid classoid:oid objsubid:int4 provider label"},
    {"pg_seclabels", 12099,
     "objoid:oid classoid:oid objsubid:int4 objtype objnamespace:oid objname provider label"},
    {"pg_sequence", 2224,
     "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 seqcache:int8 "
     "seqcycle:bool"},
    {"pg_sequences", 12048,
     "schemaname sequencename sequenceowner data_type:regtype start_value:int8 min_value:int8 "
     "max_value:int8 increment_by:int8 cycle:bool cache_size:int8 last_value:int8"},
    {"pg_settings", 12104,
     "name setting unit category short_desc extra_desc context vartype source min_val max_val "
     "enumvals:_text boot_val reset_val sourcefile sourceline:int4 pending_restart:bool"},
    {"pg_shdescription", 2396, "objoid:oid classoid:oid description"},
    {"pg_stat_user_indexes", 12188,
     "relid:oid indexrelid:oid schemaname relname indexrelname idx_scan:int8 idx_tup_read:int8 "
     "idx_tup_fetch:int8"},
    {"pg_stat_all_tables", 12141, kTableUseColumns},
    {"pg_stat_user_tables", 12162, kTableUseColumns},
    {"pg_statio_all_tables", 12170,
     "relid:oid schemaname relname heap_blks_read:int8 heap_blks_hit:int8 idx_blks_read:int8 "
     "idx_blks_hit:int8 toast_blks_read:int8 toast_blks_hit:int8 tidx_blks_read:int8 tidx_blks_hit:int8"},
    {"pg_statistic_ext", 3381,
     "oid:oid stxrelid:oid stxname stxnamespace:oid stxowner:oid stxstattarget:int4 stxkeys:int2vector "
     "stxkind:_char stxexprs"},
    {"pg_subscription", 6100,
     "oid:oid subdbid:oid subskiplsn subname subowner:oid subenabled:bool subbinary:bool substream:bool "
     "subtwophasestate:char subdisableonerr:bool subconninfo subslotname subsynccommit "
     "subpublications:_text"},
    {"pg_subscription_rel", 6102, "srsubid:oid srrelid:oid srsubstate:char srsublsn"},
    {"pg_tables", 12033,
     "schemaname tablename tableowner tablespace hasindexes:bool hasrules:bool hastriggers:bool "
     "rowsecurity:bool"},
    {"pg_tablespace", 1213, "oid:oid spcname spcowner:oid spcacl:_text spcoptions:_text"},
    {"pg_transform", 3576, "oid:oid trftype:oid trflang:oid trffromsql:regproc trftosql:regproc"},
    {"pg_trigger", 2620,
     "oid:oid tgrelid:oid tgparentid:oid tgname tgfoid:oid tgtype:int2 tgenabled:char tgisinternal:bool "
     "tgconstrrelid:oid tgconstrindid:oid tgconstraint:oid tgdeferrable:bool tginitdeferred:bool "
     "tgnargs:int2 tgattr:int2vector tgargs:bytea tgqual tgoldtable tgnewtable"},
    {"pg_ts_config", 3602, "oid:oid cfgname cfgnamespace:oid cfgowner:oid cfgparser:oid"},
    {"pg_ts_dict", 3600, "oid:oid dictname dictnamespace:oid dictowner:oid dicttemplate:oid dictinitoption"},
    {"pg_ts_parser", 3601,
     "oid:oid prsname prsnamespace:oid prsstart:regproc prstoken:regproc prsend:regproc "
     "prsheadline:regproc prslextype:regproc"},
    {"pg_ts_template", 3764, "oid:oid tmplname tmplnamespace:oid tmplinit:regproc tmpllexize:regproc"},
    {"pg_type", 1247,
     "oid:oid typname typnamespace:oid typowner:oid typlen:int2 typbyval:bool typtype:char "
     "typcategory:char typispreferred:bool typisdefined:bool typdelim:char typrelid:oid "
     "typsubscript:regproc typelem:oid typarray:oid typinput:regproc typoutput:regproc "
     "typreceive:regproc typsend:regproc typmodin:regproc typmodout:regproc typanalyze:regproc "
     "typalign:char typstorage:char typnotnull:bool typbasetype:oid typtypmod:int4 typndims:int4 "
     "typcollation:oid typdefaultbin typdefault typacl:_text"},
    {"pg_user", 12014,
     "usename usesysid:oid usecreatedb:bool usesuper:bool userepl:bool usebypassrls:bool passwd "
     "valuntil:timestamptz useconfig:_text"},
    {"pg_user_mapping", 1418, "oid:oid umuser:oid umserver:oid umoptions:_text"},
    {"pg_user_mappings", 12338, "umid:oid srvid:oid srvname umuser:oid usename umoptions:_text"},
    {"pg_views", 12028, "schemaname viewname viewowner definition"},
    {"information_schema.check_constraints", 13260,
     "constraint_catalog constraint_schema constraint_name check_clause"},
    {"information_schema.columns", 13295,
     "table_catalog table_schema table_name column_name ordinal_position:int4 column_default is_nullable "
     "data_type character_maximum_length:int4 character_octet_length:int4 numeric_precision:int4 "
     "numeric_precision_radix:int4 numeric_scale:int4 datetime_precision:int4 interval_type "
     "interval_precision:int4 character_set_catalog character_set_schema character_set_name "
     "collation_catalog collation_schema collation_name domain_catalog domain_schema domain_name "
     "udt_catalog udt_schema udt_name scope_catalog scope_schema scope_name maximum_cardinality:int4 "
     "dtd_identifier is_self_referencing is_identity identity_generation identity_start "
     "identity_increment identity_maximum identity_minimum identity_cycle is_generated "
     "generation_expression is_updatable"},
    {"information_schema.constraint_column_usage", 13300,
     "table_catalog table_schema table_name column_name constraint_catalog constraint_schema "
     "constraint_name"},
    {"information_schema.domains", 13324,
     "domain_catalog domain_schema domain_name data_type character_maximum_length:int4 domain_default "
     "udt_name"},
    {"information_schema.foreign_tables", 13520,
     "foreign_table_catalog foreign_table_schema foreign_table_name foreign_server_catalog "
     "foreign_server_name"},
    {"information_schema.key_column_usage", 13329,
     "constraint_catalog constraint_schema constraint_name table_catalog table_schema table_name "
     "column_name ordinal_position:int4 position_in_unique_constraint:int4"},
    {"information_schema.referential_constraints", 13339,
     "constraint_catalog constraint_schema constraint_name unique_constraint_catalog "
     "unique_constraint_schema unique_constraint_name match_option update_rule delete_rule"},
    {"information_schema.role_table_grants", 13421, kTablePrivilegeColumns},
    {"information_schema.routines", 13377,
     "specific_catalog specific_schema specific_name routine_catalog routine_schema routine_name "
     "routine_type "
     "data_type routine_body routine_definition external_language is_deterministic security_type"},
    {"information_schema.schemata", 13382,
     "catalog_name schema_name schema_owner default_character_set_catalog default_character_set_schema "
     "default_character_set_name sql_path"},
    {"information_schema.sequences", 13386,
     "sequence_catalog sequence_schema sequence_name data_type numeric_precision:int4 "
     "numeric_precision_radix:int4 numeric_scale:int4 start_value minimum_value maximum_value increment "
     "cycle_option"},
    {"information_schema.table_constraints", 13411,
     "constraint_catalog constraint_schema constraint_name table_catalog table_schema table_name "
     "constraint_type is_deferrable initially_deferred enforced nulls_distinct"},
    {"information_schema.table_privileges", 13416, kTablePrivilegeColumns},
    {"information_schema.tables", 13425,
     "table_catalog table_schema table_name table_type self_referencing_column_name reference_generation "
     "user_defined_type_catalog user_defined_type_schema user_defined_type_name is_insertable_into "
     "is_typed commit_action"},
    {"information_schema.triggers", 13440,
     "trigger_catalog trigger_schema trigger_name event_manipulation event_object_catalog "
     "event_object_schema "
     "event_object_table action_statement action_orientation action_timing"},
    {"information_schema.views", 13483,
     "table_catalog table_schema table_name view_definition check_option is_updatable is_insertable_into "
     "is_trigger_updatable is_trigger_deletable is_trigger_insertable_into"},
});

}  // namespace

std::span<const SystemTableDeclaration> get_system_table_declarations() {
  return kDeclarations;
}

}  // namespace quorate::sql
